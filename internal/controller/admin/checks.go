package admin

import (
	"fmt"
	"net/http"

	"sluice.dev/sluice/internal/base/rpc"
	"sluice.dev/sluice/internal/protocol/fleet"
)

// mayAuthorize lets only an admin choose where the controller sends a secret.
func mayAuthorize(who caller, before, after fleet.Fleet) error {
	check, isNew := after.Spec.NewRecipient(before.Spec)
	if !isNew || who.Role == Admin {
		return nil
	}
	return &rpc.Error{Status: http.StatusForbidden, Message: fmt.Sprintf(
		"the check %s would send the secret %s to a new address, which needs the role admin", check.Label(), check.Authorization)}
}
