// Package security holds a cluster's credentials: the certificates of its nodes,
// and the access tokens of its clients.
package security

import (
	"fmt"
	"slices"
	"strings"
)

// Roles is a set of roles. Its text form is a comma-separated list, such as "read,write".
type Roles uint8

// The elements of Roles. Admin includes the other two; Write does not include Read.
const (
	Read Roles = 1 << iota
	Write
	Admin
)

// roleNames is indexed by the bit position of a role.
var roleNames = []string{"read", "write", "admin"}

// Grants reports whether the holder of r may act in at least one of the accepted roles.
func (r Roles) Grants(accepted Roles) bool { return r&(accepted|Admin) != 0 }

func (r Roles) String() string {
	var names []string
	for position, name := range roleNames {
		if r&(1<<position) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ",")
}

func (r Roles) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r *Roles) UnmarshalText(text []byte) error {
	*r = 0
	for name := range strings.SplitSeq(string(text), ",") {
		position := slices.Index(roleNames, strings.TrimSpace(name))
		if position < 0 {
			return fmt.Errorf("role is %.32q, expected read, write or admin", name)
		}
		*r |= 1 << position
	}
	return nil
}
