package clickhouse

import (
	"regexp"
	"strings"
)

// printedName is an identifier as the server prints it.
const printedName = `(?:(\w+)|` + "`((?:[^`\\\\]|\\\\.)+)`)"

var (
	namesTarget = regexp.MustCompile(strings.ReplaceAll(`^CREATE MATERIALIZED VIEW NAME\.NAME(?: UUID '[^']*')? TO NAME\.NAME`, "NAME", printedName))
	unescapes   = strings.NewReplacer(`\\`, `\`, "\\`", "`", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\b`, "\b", `\f`, "\f", `\0`, "\x00")
)

// targetOf returns the database and name of the table that a materialized view fills. system.tables has those only from 26.6 on.
func targetOf(statement, database, name, uuid string) []string {
	if m := namesTarget.FindStringSubmatch(statement); m != nil {
		return []string{unescapes.Replace(m[5] + m[6]), unescapes.Replace(m[7] + m[8])}
	} else if strings.Trim(uuid, "0-") == "" {
		return []string{database, ".inner." + name}
	}
	return []string{database, ".inner_id." + uuid}
}
