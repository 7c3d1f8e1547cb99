package answer

import (
	"math"
	"strconv"
	"time"
	"unicode/utf8"
)

// The documents are rendered here, not by encoding/json, because their bytes must not change with
// the Go release and because reflection would dominate the cost of a query.

const million = 1_000_000

// toMillionths rounds half up; value is not negative.
func toMillionths(value float64) int64 {
	return int64(math.Floor(float64(value*million) + 0.5))
}

func fromMillionths(millionths int64) float64 { return float64(millionths) / million }

func roundToMillionths(value float64) float64 { return fromMillionths(toMillionths(value)) }

// appendRate appends value in millionths, without exponent or trailing zeros.
func appendRate(buffer []byte, value float64) []byte {
	millionths := toMillionths(value)
	buffer = appendInt(buffer, millionths/million)
	fraction := millionths % million
	if fraction != 0 {
		buffer = append(buffer, '.')
	}
	for unit := int64(million / 10); fraction != 0; unit /= 10 {
		buffer = append(buffer, byte('0'+fraction/unit))
		fraction %= unit
	}
	return buffer
}

func appendInt[T int | int32 | int64](buffer []byte, value T) []byte {
	if value >= 0 && value < 10 {
		return append(buffer, byte('0'+value))
	}
	return strconv.AppendInt(buffer, int64(value), 10)
}

// appendTime appends an RFC 3339 time in UTC.
func appendTime(buffer []byte, unixSeconds int64) []byte {
	return append(time.Unix(unixSeconds, 0).UTC().AppendFormat(append(buffer, '"'), time.RFC3339), '"')
}

// appendString appends a JSON string that is also safe inside HTML. Invalid UTF-8 becomes U+FFFD.
func appendString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	for _, character := range text {
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', byte(character))
		case character < ' ' || character == '<' || character == '>' || character == '&':
			buffer = append(buffer, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		default:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return append(buffer, '"')
}

// appendSeparator appends a comma unless buffer ends with the start of an array or an object.
func appendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ',')
}

// appendKey starts an object member; key needs no escaping.
func appendKey(buffer []byte, key string) []byte {
	return append(append(append(appendSeparator(buffer), '"'), key...), '"', ':')
}

func appendStringMember(buffer []byte, key, text string) []byte {
	return appendString(appendKey(buffer, key), text)
}

// appendOptionalMember omits an empty text.
func appendOptionalMember(buffer []byte, key, text string) []byte {
	if text == "" {
		return buffer
	}
	return appendStringMember(buffer, key, text)
}

func appendStringsMember(buffer []byte, key string, texts []string) []byte {
	buffer = append(appendKey(buffer, key), '[')
	for _, text := range texts {
		buffer = appendString(appendSeparator(buffer), text)
	}
	return append(buffer, ']')
}
