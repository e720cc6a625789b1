package security

import "encoding/json"

// AddFirstToken makes secret the only token, with the admin role, in the records of a cluster map that is yet to be created.
func AddFirstToken(records map[string]string, secret, description string) error {
	_, token := newToken(HashSecret(secret))
	token.Roles, token.Description = Admin, description
	encoded, err := json.Marshal(tokenRecord{FormatVersion: recordFormatVersion, Tokens: []storedToken{token}})
	records[recordKey] = string(encoded)
	return err
}

// HasToken reports whether the records of a cluster map have the token of secret.
func HasToken(records map[string]string, secret string) (bool, error) {
	record, err := decodeRecord(records[recordKey])
	return record.findToken(ComputeTokenID(secret)) != nil, err
}
