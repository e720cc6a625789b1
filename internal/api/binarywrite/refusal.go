package binarywrite

// ScopeRefusalSuffix ends the message of a 403 for the rows of a request, and of none for its token.
// Every release with scoped tokens sends it, and the Go client relies on that.
const ScopeRefusalSuffix = "; nothing was stored"
