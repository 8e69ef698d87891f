// One level of one snapshot, on a rectilinear grid whose edges may be uneven and run either way.

const MISSING = 0x7fc0dead;

export class Axis {
  constructor(edges) {
    this.edges = edges;
    this.count = edges.length - 1;
    this.low = Math.min(edges[0], edges.at(-1));
    this.high = Math.max(edges[0], edges.at(-1));
  }

  // The row or column that holds a coordinate, or -1.
  find(value) {
    if (!(value >= this.low && value <= this.high)) return -1;
    const rising = this.edges[0] < this.edges[1];
    let [first, last] = [0, this.count];
    while (last - first > 1) {
      const middle = (first + last) >> 1;
      if (value >= this.edges[middle] === rising) first = middle;
      else last = middle;
    }
    return first;
  }

  middle(index) {
    return (this.edges[index] + this.edges[index + 1]) / 2;
  }

  widths(measure) {
    return this.edges.slice(1).map((edge, n) => Math.abs(measure(edge) - measure(this.edges[n])));
  }
}

export class Field {
  constructor(input, buffer) {
    this.lon = new Axis(input.lon);
    this.lat = new Axis(input.lat);
    this.values = new Float32Array(buffer);
    this.bits = new Uint32Array(buffer);
  }

  isMissing(cell) {
    return this.bits[cell] === MISSING;
  }

  centre(cell) {
    const columns = this.lon.count;
    return { lon: this.lon.middle(cell % columns), lat: this.lat.middle(Math.floor(cell / columns)) };
  }

  // The range and area-weighted mean of the finite values, and how many others are not missing.
  statistics() {
    const widths = this.lon.widths((lon) => lon);
    const heights = this.lat.widths((lat) => Math.sin((lat * Math.PI) / 180));
    let [low, high, total, area, broken] = [Infinity, -Infinity, 0, 0, 0];
    this.values.forEach((value, cell) => {
      if (Number.isFinite(value)) {
        const weight = widths[cell % widths.length] * heights[Math.floor(cell / widths.length)];
        low = Math.min(low, value);
        high = Math.max(high, value);
        total += value * weight;
        area += weight;
      } else if (!this.isMissing(cell)) broken += 1;
    });
    return { low, high, mean: total / area, broken };
  }
}
