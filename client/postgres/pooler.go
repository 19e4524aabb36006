package postgres

import (
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// takeSettings returns a copy of cfg without the server's settings, such as search_path, and those. A pooler
// refuses most of them as a connection begins, and passes them on once it has begun.
func takeSettings(cfg *pgx.ConnConfig) (rest *pgx.ConnConfig, names, values []string) {
	rest = cfg.Copy()
	for name, value := range cfg.RuntimeParams {
		if name != "options" && name != "application_name" { // Some poolers route by the first, and list clients by the second.
			names, values = append(names, name), append(values, value)
			delete(rest.RuntimeParams, name)
		}
	}
	return rest, names, values
}

// protocolViolation is the code of every error of PgBouncer's, so only the text tells a mistake from an outage.
const protocolViolation = "08P01"

var poolerRefusals = []string{"unsupported startup parameter", "authentication failed", "no such database", "no such user"}

func refusedByPooler(err error) bool {
	return sqlState(err) == protocolViolation && slices.ContainsFunc(poolerRefusals, func(text string) bool { return strings.Contains(err.Error(), text) })
}
