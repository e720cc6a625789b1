package security

import (
	"regexp"
	"strings"
	"testing"

	"github.com/juniper-grid/sensorlog/test/harness"
)

func TestChangesAreLoggedWithTheirAuthor(t *testing.T) {
	f := startSecureCluster(t, harness.Options{Nodes: 1})
	node := f.Nodes[0]
	admin := f.createToken(node, "admin")
	asAdmin := func(arguments ...string) []string { return append(arguments, "--token", admin, "--ca-file", f.caFile) }
	f.runCommand(node, asAdmin("delete", "power", "--confirm")...)
	f.runCommand(node, asAdmin("retention", "set", "--readings", "90d", "--confirm")...)
	_, err := node.Run(asAdmin("delete", "previewed")...)
	requireError(t, err, "--confirm")
	_, err = node.Run(asAdmin("token", "revoke", admin)...)
	requireError(t, err, "no token has that ID")

	log := node.ReadLog()
	for _, expected := range []string{
		`audit: change answered.*certificate.*POST /api/v1/tokens.*roles=admin.*created.*/api/v1/tokens/\w+.*status\W+200`,
		`audit: change requested.*token_id.*admin-client.*POST /api/v1/delete.*match\[\]=power`,
		`audit: change answered.*admin-client.*POST /api/v1/retention.*readings=90d.*status\W+200`,
		`audit: change answered.*admin-client.*DELETE /api/v1/tokens/.*status\W+409`,
	} {
		if !regexp.MustCompile(expected).MatchString(log) {
			t.Errorf("no line of the log matches %s", expected)
		}
	}
	if strings.Contains(log, admin) || strings.Contains(log, "previewed") {
		t.Errorf("the log has a secret or a preview:\n%s", log)
	}
}
