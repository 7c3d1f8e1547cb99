package node

import (
	"crypto/x509"
	"testing"
	"time"
)

func TestConnectionsOfAnExpiredCertificateCloseAtDifferentTimes(t *testing.T) {
	certificate := &x509.Certificate{NotAfter: time.Now()}
	for elapsed, expectedCount := range map[time.Duration]int{-time.Hour: 0, 0: 0, expirySpread / 2: 5, expirySpread: 10} {
		closedCount := 0
		for index := range uint64(10) {
			if checkExpiry(certificate, index*uint64(expirySpread/10), certificate.NotAfter.Add(elapsed)) != nil {
				closedCount++
			}
		}
		if closedCount != expectedCount {
			t.Errorf("%v after the expiry, %d of 10 connections are closed, expected %d", elapsed, closedCount, expectedCount)
		}
	}
}
