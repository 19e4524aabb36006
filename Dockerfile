# See docs/guides/deploying.md.
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN go build -trimpath -o /atmirror ./cmd/atmirror

FROM debian:bookworm-slim
# The program loads libsecp256k1 as it starts, and checks signatures more slowly without it.
RUN apt-get update \
 && apt-get install -y --no-install-recommends ca-certificates libsecp256k1-1 \
 && rm -rf /var/lib/apt/lists/* \
 && install -d -o 2480 -g 2480 -m 0700 /data
COPY --from=build /atmirror /usr/local/bin/atmirror
USER 2480:2480
# A node of a cluster needs memory at /seals that outlasts its container.
ENV ATMIRROR_DATA=/data ATMIRROR_SEAL_DIR=/seals ATMIRROR_LISTEN=0.0.0.0:2480
VOLUME /data
EXPOSE 2480 2481
ENTRYPOINT ["atmirror"]
CMD ["run"]
