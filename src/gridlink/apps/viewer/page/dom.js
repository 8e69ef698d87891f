// Building the page. Names and units only ever become text nodes, never markup.

export const $ = (id) => document.getElementById(id);

export const clamp = (value, low, high) => Math.max(low, Math.min(high, value));

// Text is written only when it changes, or a screen reader would say it again.
export function say(id, text) {
  if ($(id).textContent !== text) $(id).textContent = text;
}

export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

// Rounded to so many digits at most, and true to every digit that it shows.
export function number(value, digits = 6) {
  if (!Number.isFinite(value)) return String(value);
  const size = Math.abs(value);
  if (size && size < 1e-300) digits = clamp(Math.floor(Math.log10(size / Number.MIN_VALUE)), 1, digits); // It has no more.
  if (size && (size < 1e-3 || size >= 1e7)) return value.toExponential(digits - 1).replace(/\.?0*e/, "e");
  // A whole number keeps all its digits: 101325 in five would read 101330.
  return String(Number(value.toPrecision(Math.max(digits, String(Math.trunc(size)).length))));
}

// Whether a range is more than the rounding of its ends. Halves keep 1e308 from overflowing.
export const isRange = (low, high) => high / 2 - low / 2 > Math.max(1e-321, Math.abs(high) * 1e-13);

// Enough digits to tell the values of a range apart, as far as their type holds them.
export function digitsFor({ low, high } = {}, dtype) {
  if (!Number.isFinite(low) || !isRange(low, high)) return 6;
  const shared = Math.log10(Math.max(-low, high) / 2 / (high / 2 - low / 2));
  return clamp(Math.ceil(shared) + 3, 6, dtype === "float32" ? 9 : 15);
}

// A pure number has no units to show, and others that begin with a digit must not read as part of it.
export const withUnits = (text, units) => (["", "1"].includes(units) ? text : /^[\d.]/.test(units) ? `${text} (${units})` : `${text} ${units}`);

// Where a value lies in a range, from 0 to 1.
export const shareOf = (value, low, high) => (value / 2 - low / 2) / (high / 2 - low / 2);

// A range that is wider by a margin, and within what a float64 holds.
export const widened = (low, high, margin) =>
  [Math.max(-Number.MAX_VALUE, low - margin), Math.min(Number.MAX_VALUE, high + margin)];

// At most about `most` round numbers from low to high. Fifteen digits show each in full.
export function ticks(low, high, most) {
  if (!isRange(low, high)) return [];
  const rough = high / most - low / most;
  const exponent = Math.floor(Math.log10(rough));
  const factor = [1, 2, 5, 10].find((each) => Number(`${each}e${exponent}`) >= rough * 0.999);
  const step = Number(`${factor}e${exponent}`);
  const first = Math.ceil(low / step);
  return Array.from({ length: Math.floor(high / step) - first + 1 }, (_, n) => Number(`${(first + n) * factor}e${exponent}`));
}

// A cleared context whose units are CSS pixels, on a canvas as sharp as the screen.
export function surface(canvas) {
  const { clientWidth: width, clientHeight: height } = canvas;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `11px ${getComputedStyle(canvas).fontFamily}`;
  return { context, width, height };
}

export const tone = (name) => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();
