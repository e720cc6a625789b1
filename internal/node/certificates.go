package node

import (
	"crypto/tls"

	"github.com/prometheus/client_golang/prometheus"
)

func (n *Node) registerCertificateMetrics() {
	expiry := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "sensorlog_certificate_expiry_timestamp_seconds", Help: "End of the validity of a listener's certificate.",
	}, []string{"listener"})
	for listener, config := range map[string]*tls.Config{"peer": n.config.PeerTLS, "http": n.config.HTTPTLS} {
		if config != nil {
			expiry.WithLabelValues(listener).Set(float64(config.Certificates[0].Leaf.NotAfter.Unix()))
		}
	}
	n.Registry.MustRegister(expiry)
}
