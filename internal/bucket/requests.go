package bucket

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// forAnyStore leaves out of the requests what only Amazon is sure to understand.
func forAnyStore(o *s3.Options) {
	o.APIOptions = append(o.APIOptions, signLess)
	if o.BaseEndpoint != nil {
		o.UsePathStyle = true // Few other stores have a host name for each bucket.
		// Over HTTPS the SDK's own checksum follows the body, in a framing that some stores refuse and some keep.
		o.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		o.ResponseChecksumValidation = aws.ResponseChecksumValidationWhenRequired
	}
}

// withMD5 has a store other than Amazon's check a body by Content-MD5. Amazon's directory buckets know only the SDK's sums.
func withMD5(o *s3.Options) {
	if o.BaseEndpoint == nil {
		return
	}
	o.APIOptions = append(o.APIOptions, func(stack *middleware.Stack) error {
		if _, err := stack.Finalize.Remove("AWSChecksum:ComputeInputPayloadChecksum"); err != nil {
			return err
		}
		_, _ = stack.Finalize.Remove("addInputChecksumTrailer") // Only uploads have it.
		return smithyhttp.AddContentChecksumMiddleware(stack)
	})
}

// signLess keeps Accept-Encoding, which proxies rewrite, out of the signature. It also drops the SDK's parameter x-id, which Google refuses.
func signLess(stack *middleware.Stack) error {
	const signing, header = "Signing", "Accept-Encoding"
	err := stack.Finalize.Insert(editing("beforeSigning", func(r *smithyhttp.Request) {
		r.Header.Del(header)
		query := r.URL.Query()
		query.Del("x-id")
		r.URL.RawQuery = query.Encode()
	}), signing, middleware.Before)
	if err != nil {
		return err
	}
	return stack.Finalize.Insert(editing("afterSigning", func(r *smithyhttp.Request) { r.Header.Set(header, "identity") }), signing, middleware.After)
}

func editing(name string, edit func(*smithyhttp.Request)) middleware.FinalizeMiddleware {
	return middleware.FinalizeMiddlewareFunc(name, func(ctx context.Context, in middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
		edit(in.Request.(*smithyhttp.Request))
		return next.HandleFinalize(ctx, in)
	})
}
