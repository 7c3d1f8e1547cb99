package disclosure

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"io"
	"reflect"
	"slices"
)

// The predefined type ids of package gob. The values of those up to gobFloatID are one unsigned integer.
const gobFloatID, gobBytesID, gobStringID, gobWireTypeID = 4, 5, 6, 16

// gobPartBytes is the size at which a part of a slice ends.
const gobPartBytes = 1 << 16

type gobCommonType struct {
	Name string
	Id   int //nolint:revive // Package gob matches the fields by name.
}

// gobWireType is the body of a type's definition, as the documentation of package gob gives it.
type gobWireType struct {
	ArrayT *struct {
		CommonType gobCommonType
		Elem, Len  int
	}
	SliceT *struct {
		CommonType gobCommonType
		Elem       int
	}
	StructT *struct {
		CommonType gobCommonType
		Field      []gobCommonType
	}
	MapT *struct {
		CommonType gobCommonType
		Key, Elem  int
	}
	GobEncoderT, BinaryMarshalerT, TextMarshalerT *struct{ CommonType gobCommonType }
}

// partDecoder cuts one gob value into messages for decoder.
type partDecoder struct {
	gobScanner
	types map[int]*gobWireType
	// messages holds what decoder has yet to read.
	messages bytes.Buffer
	decoder  *gob.Decoder
	onField  func(name string)
}

// decodeInParts decodes the first value of a gob stream into the zero value that target points to. It takes no interface value or marshaler.
// A gob.Decoder would buffer the whole value, and grow that buffer and each slice by copying, which takes up to three times the memory of the result.
// onField, which can be nil, is called after each field of any struct outside a slice or map. The result decodes the stream's further values.
func decodeInParts(input io.Reader, target any, onField func(name string)) (*gob.Decoder, error) {
	stream := bufio.NewReader(input)
	definitions, valueSize, err := readTypeDefinitions(stream)
	if err != nil {
		return nil, err
	}
	d := &partDecoder{gobScanner: gobScanner{input: stream, unreadCount: valueSize}, types: map[int]*gobWireType{}, onField: onField}
	d.decoder = gob.NewDecoder(&d.messages)
	for _, message := range definitions {
		scanner := gobScanner{buffer: message}
		scanner.readUint() // the length
		typeID, wireType := int(scanner.readUint()>>1)+1, &gobWireType{}
		d.messages.Write(message)
		d.decodeMessage(gobWireTypeID, nil, message[scanner.offset:], reflect.ValueOf(wireType))
		d.types[typeID] = wireType
	}
	d.readUint() // the length
	d.decodeValue(int(d.readUint()>>1), reflect.ValueOf(target).Elem())
	return newContinuedDecoder(definitions, stream), d.err
}

func (d *partDecoder) decodeValue(typeID int, target reflect.Value) {
	for ; target.Kind() == reflect.Pointer; target = target.Elem() {
		target.Set(reflect.New(target.Type().Elem()))
	}
	d.startPart()
	switch wireType, kind := d.getType(typeID), target.Kind(); {
	case wireType.StructT != nil && kind == reflect.Struct:
		d.visitFields(wireType, func(field gobCommonType) {
			if value := target.FieldByName(field.Name); value.CanSet() {
				d.decodeValue(field.Id, value)
			} else {
				d.readValues(field.Id, 1)
			}
			if d.onField != nil && d.err == nil {
				d.onField(field.Name)
			}
		})
	case wireType.ArrayT != nil && kind == reflect.Array && wireType.ArrayT.Len == target.Len():
		d.readUint() // the length
		for index := range target.Len() {
			d.decodeValue(wireType.ArrayT.Elem, target.Index(index))
		}
	case wireType.SliceT != nil && kind == reflect.Slice:
		d.allocateSlice(target)
		for start, end := 0, 0; start < target.Len() && d.err == nil; start = end {
			for d.startPart(); end < target.Len() && len(d.getPart()) < gobPartBytes; end++ {
				d.readValues(wireType.SliceT.Elem, 1)
			}
			elements := reflect.New(target.Type())
			elements.Elem().Set(target.Slice(start, end)) // The decoder reuses a slice that has the capacity.
			d.decodeMessage(typeID, appendGobUint([]byte{0}, uint64(end-start)), d.getPart(), elements)
		}
	case typeID == gobBytesID && target.Type() == reflect.TypeFor[[]byte]():
		d.allocateSlice(target)
		for part := range slices.Chunk(target.Bytes(), gobPartBytes) {
			d.startPart()
			d.skipBytes(len(part))
			copy(part, d.getPart())
		}
	default:
		d.readValues(typeID, 1)
		d.decodeMessage(typeID, []byte{0}, d.getPart(), target.Addr())
	}
}

// noWireType stands for a predefined or unknown type.
var noWireType gobWireType

func (d *partDecoder) getType(typeID int) *gobWireType { return cmp.Or(d.types[typeID], &noWireType) }

func (d *partDecoder) allocateSlice(target reflect.Value) {
	if length := d.readLength(); length > 0 {
		target.Set(reflect.MakeSlice(target.Type(), length, length))
	}
}

// decodeMessage decodes prefix and body into pointer. The prefix of a value that is no struct begins with 0.
func (d *partDecoder) decodeMessage(typeID int, prefix, body []byte, pointer reflect.Value) {
	if d.err != nil {
		return
	}
	header := append(appendGobUint(nil, uint64(typeID)<<1), prefix...)
	d.messages.Write(append(appendGobUint(nil, uint64(len(header)+len(body))), header...))
	d.messages.Write(body)
	d.err = d.decoder.DecodeValue(pointer)
}

// readValues adds count encoded values to the current part.
func (d *partDecoder) readValues(typeID, count int) {
	for ; count > 0 && d.err == nil; count-- {
		if typeID <= gobFloatID {
			d.readUint()
			continue
		}
		switch wireType := d.getType(typeID); {
		case typeID == gobBytesID || typeID == gobStringID:
			d.skipBytes(d.readLength())
		case wireType.StructT != nil:
			d.visitFields(wireType, func(field gobCommonType) { d.readValues(field.Id, 1) })
		case wireType.MapT != nil:
			for range d.readLength() {
				d.readValues(wireType.MapT.Key, 1)
				d.readValues(wireType.MapT.Elem, 1)
			}
		case wireType.SliceT != nil:
			d.readValues(wireType.SliceT.Elem, d.readLength())
		case wireType.ArrayT != nil:
			d.readValues(wireType.ArrayT.Elem, d.readLength())
		default:
			d.err = fmt.Errorf("the gob type %d is not supported", typeID)
		}
	}
}

// visitFields calls visit, which must read the value, for each field of an encoded struct.
func (d *partDecoder) visitFields(wireType *gobWireType, visit func(gobCommonType)) {
	for fields, delta := wireType.StructT.Field, d.readUint(); delta > 0; fields, delta = fields[delta:], d.readUint() {
		if delta > uint64(len(fields)) {
			d.err = fmt.Errorf("a gob value has a field that the type %s lacks", wireType.StructT.CommonType.Name)
			return
		}
		visit(fields[delta-1])
	}
}
