package directory

import "crypto/tls"

// ClientTLSConfig has the version and curve of a discovery.Replica, and accepts any certificate.
var ClientTLSConfig = &tls.Config{MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256}, InsecureSkipVerify: true}
