package security

import (
	"encoding/json"
	"time"
)

// GenerateSecret returns the secret of a token that no cluster has yet.
func GenerateSecret() string {
	secret, _ := generateToken()
	return secret
}

// AddFirstToken makes secret the only token, with the admin role, in the records of a cluster map that is yet to be created.
func AddFirstToken(records map[string]string, secret, description string) error {
	hash := hashSecret(secret)
	token := storedToken{Token{ID: hash[:idLength], Roles: Admin, Description: description, CreatedAt: time.Now().UTC().Truncate(time.Second)}, hash}
	encoded, err := json.Marshal(tokenRecord{FormatVersion: recordFormatVersion, Tokens: []storedToken{token}})
	records[recordKey] = string(encoded)
	return err
}

// HasToken reports whether the records of a cluster map have the token of secret.
func HasToken(records map[string]string, secret string) (bool, error) {
	record, err := decodeRecord(records[recordKey])
	return record.findToken(hashSecret(secret)[:idLength]) != nil, err
}
