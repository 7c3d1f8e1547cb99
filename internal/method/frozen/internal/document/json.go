package document

import (
	"encoding/binary"
	"math"
	"math/bits"
	"strconv"
	"time"
	"unicode/utf8"
)

// The documents are rendered here, not by encoding/json, because their bytes must not change with
// the Go release and because reflection would dominate the cost of a query.

const million = 1_000_000

// ToMillionths rounds half up; value is not negative.
func ToMillionths(value float64) int64 {
	return int64(math.Floor(float64(value*million) + 0.5))
}

// FromMillionths is the inverse of ToMillionths.
func FromMillionths(millionths int64) float64 { return float64(millionths) / million }

// RoundToMillionths rounds half up; value is not negative.
func RoundToMillionths(value float64) float64 { return FromMillionths(ToMillionths(value)) }

// AppendRate appends value in millionths, without exponent or trailing zeros.
func AppendRate(buffer []byte, value float64) []byte {
	millionths := ToMillionths(value)
	return formatFraction(uint32(uint64(millionths) % million)).appendTo(AppendInt(buffer, millionths/million))
}

// formatFraction returns the decimal point and the digits of millionths without trailing zeros, or nothing for 0.
func formatFraction(millionths uint32) shortText {
	if millionths == 0 {
		return 0
	}
	digits := uint64(threeDigits[millionths/1000]) | uint64(threeDigits[millionths%1000])<<24
	length := 1 + (bits.Len64(digits)+7)/8
	return shortText('.' | (digits|0x303030303030)<<8 | uint64(length)<<56)
}

// threeDigits holds the values of a number's decimal digits, one per byte, with the first in the low byte.
var threeDigits = func() (digits [1000]uint32) {
	for value := range uint32(len(digits)) {
		digits[value] = value/100 | value/10%10<<8 | value%10<<16
	}
	return digits
}()

// shortText holds up to 7 bytes and then their number, so that appending it takes one store and no branch on its length.
type shortText uint64

func newShortText(text string) shortText {
	var word [8]byte
	word[7] = byte(copy(word[:7], text))
	return shortText(binary.LittleEndian.Uint64(word[:]))
}

// appendTo can overwrite the capacity of buffer beyond the length that it returns.
func (t shortText) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(t))[:len(buffer)+int(t>>56)]
}

var smallNumbers = func() (texts [1025]shortText) {
	for value := range texts {
		texts[value] = newShortText(strconv.Itoa(value))
	}
	return texts
}()

func appendUint(buffer []byte, value uint64) []byte {
	if value < uint64(len(smallNumbers)) {
		return smallNumbers[value].appendTo(buffer)
	}
	return strconv.AppendUint(buffer, value, 10)
}

// AppendInt appends value in decimal.
func AppendInt[T int | int32 | int64](buffer []byte, value T) []byte {
	if value < 0 {
		return strconv.AppendInt(buffer, int64(value), 10)
	}
	return appendUint(buffer, uint64(value))
}

// appendTime appends an RFC 3339 time in UTC.
func appendTime(buffer []byte, unixSeconds int64) []byte {
	return append(time.Unix(unixSeconds, 0).UTC().AppendFormat(append(buffer, '"'), time.RFC3339), '"')
}

// AppendString appends a JSON string that is also safe inside HTML. Invalid UTF-8 becomes U+FFFD.
func AppendString(buffer []byte, text string) []byte {
	const hexDigits = "0123456789abcdef"
	buffer = append(buffer, '"')
	// Names, which are most of the text, are copied whole.
	plainLength := 0
	for plainLength < len(text) && isNameByte[text[plainLength]] {
		plainLength++
	}
	buffer = append(buffer, text[:plainLength]...)
	for _, character := range text[plainLength:] {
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

var isNameByte = func() (table [256]bool) {
	for _, character := range []byte("abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789-_") {
		table[character] = true
	}
	return table
}()

// AppendSeparator appends a comma unless buffer ends with the start of an array or an object.
func AppendSeparator(buffer []byte) []byte {
	if last := buffer[len(buffer)-1]; last == '[' || last == '{' {
		return buffer
	}
	return append(buffer, ',')
}

// AppendKey starts an object member; key needs no escaping.
func AppendKey(buffer []byte, key string) []byte {
	return append(append(append(AppendSeparator(buffer), '"'), key...), '"', ':')
}

// AppendStringMember appends an object member whose value is text.
func AppendStringMember(buffer []byte, key, text string) []byte {
	return AppendString(AppendKey(buffer, key), text)
}

// AppendOptionalMember omits an empty text.
func AppendOptionalMember(buffer []byte, key, text string) []byte {
	if text == "" {
		return buffer
	}
	return AppendStringMember(buffer, key, text)
}

// AppendStringsMember appends an object member whose value is the array of texts.
func AppendStringsMember(buffer []byte, key string, texts []string) []byte {
	return appendStrings(AppendKey(buffer, key), texts)
}

func appendStrings(buffer []byte, texts []string) []byte {
	buffer = append(buffer, '[')
	for _, text := range texts {
		buffer = AppendString(AppendSeparator(buffer), text)
	}
	return append(buffer, ']')
}
