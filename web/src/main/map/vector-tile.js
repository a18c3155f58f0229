/** Reads the server's vector tiles. It knows only what those have: features whose first point says where they are. */

/**
 * @typedef {object} Feature
 * @property {number} x of its first point, from 0 to 1 across the tile
 * @property {number} y
 * @property {Record<string, any>} properties
 */

/** @typedef {number | Uint8Array} Field */

/**
 * @param {Uint8Array} bytes
 * @returns {Record<string, Feature[] | undefined>} by the name of the layer
 */
export function layersIn(bytes) {
  return Object.fromEntries(parts(fieldsOf(bytes), 3).map(layerOf));
}

/** @param {Uint8Array} bytes */
function layerOf(bytes) {
  const layer = fieldsOf(bytes);
  const [keys, values] = [parts(layer, 3).map(textOf), parts(layer, 4).map(valueOf)];
  const extent = Number(layer[5][0]);
  const features = parts(layer, 2).map((part) => {
    const feature = fieldsOf(part);
    const tags = numbersIn(parts(feature, 2)[0]);
    const [, x, y] = numbersIn(parts(feature, 4)[0]);
    /** @type {Feature["properties"]} */
    const properties = {};
    for (let at = 0; at < tags.length; at += 2) properties[keys[tags[at]]] = values[tags[at + 1]];
    // No place is negative, so its zigzag code is just twice it.
    return { x: x / 2 / extent, y: y / 2 / extent, properties };
  });
  return [textOf(parts(layer, 1)[0]), features];
}

/** @param {Uint8Array} bytes a text, a double or a count */
function valueOf(bytes) {
  const value = fieldsOf(bytes);
  const [[text], [double]] = [parts(value, 1), parts(value, 3)];
  if (text) return textOf(text);
  return double ? new DataView(double.buffer, double.byteOffset).getFloat64(0, true) : value[5][0];
}

const DECODER = new TextDecoder();

/** @param {Uint8Array} bytes */
function textOf(bytes) {
  return DECODER.decode(bytes);
}

/** @type {(fields: Field[][], number: number) => Uint8Array[]} */
const parts = (fields, number) => /** @type {Uint8Array[]} */ (fields[number] ?? []);

/**
 * The entries of a protobuf message, by the numbers of their fields.
 * @param {Uint8Array} bytes
 */
function fieldsOf(bytes) {
  /** @type {Field[][]} */
  const fields = [];
  const place = { at: 0 };
  while (place.at < bytes.length) {
    const tag = varint(bytes, place);
    const wireType = tag & 7;
    const number = wireType === 1 ? 8 : varint(bytes, place);
    (fields[tag >> 3] ??= []).push(wireType === 0 ? number : bytes.subarray(place.at, (place.at += number)));
  }
  return fields;
}

/** @param {Uint8Array} bytes */
function numbersIn(bytes) {
  const numbers = [];
  for (const place = { at: 0 }; place.at < bytes.length;) numbers.push(varint(bytes, place));
  return numbers;
}

/**
 * @param {Uint8Array} bytes
 * @param {{at: number}} place is moved past it
 */
function varint(bytes, place) {
  let number = 0;
  for (let scale = 1; ; scale *= 128) {
    const byte = bytes[place.at++];
    number += (byte & 127) * scale;
    if (!(byte & 128)) return number;
  }
}
