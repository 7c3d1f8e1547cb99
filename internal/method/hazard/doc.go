// Package hazard is the arithmetic of method 6: a product of experts for the log hazard ratios of therapies.
//
// Each packet is one tempered likelihood factor. Totals.AddTable reduces it to integers that depend on no other packet,
// so totals are independent of the order and grouping of the sites. Totals.EstimateCells turns the totals of a stratum
// into one Gaussian expert for each therapy, and NewFit pools the experts of all strata under a shared prior.
//
// Results are bit-identical on every processor. The package uses only + − × ÷ and the square root, because math.Exp and
// math.Log differ between processors, and float64() around a product keeps the compiler from fusing it with a sum.
// tools/answer_verifier/method-6.md specifies every operation.
package hazard
