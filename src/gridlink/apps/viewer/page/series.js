// One cell's value through the kept snapshots. The line breaks where it has none.

import { number, surface, ticks, tone } from "./dom.js";

export function drawSeries(canvas, { times, values }, now, labels) {
  const { context, width, height } = surface(canvas);
  const known = values.filter((value) => value !== null);
  Object.assign(context, { fillStyle: tone("quiet"), strokeStyle: tone("line"), textBaseline: "middle" });
  if (!known.length) return context.fillText("This cell has no value at any kept time.", 0, height / 2);
  const [least, most] = [Math.min(...known), Math.max(...known)];
  const margin = (most - least) / 10 || Math.abs(most) / 100 || 1;
  const [left, right, bottom] = [60, width - 8, height - 20];
  const x = (time) => left + ((right - left) * (time - times[0])) / (times.at(-1) - times[0] || 1);
  const y = (value) => bottom - ((bottom - 6) * (value - least + margin)) / (most - least + 2 * margin);

  context.fillText(labels.get(times[0]) ?? "", left, height - 8);
  context.textAlign = "right";
  context.fillText(labels.get(times.at(-1)) ?? "", right, height - 8);
  for (const value of ticks(least - margin, most + margin, 5)) {
    context.fillText(number(value, 8), left - 8, y(value));
    context.strokeRect(left, Math.round(y(value)) + 0.5, right - left, 0);
  }

  Object.assign(context, { strokeStyle: tone("accent"), fillStyle: tone("text"), lineWidth: 2, lineCap: "round" });
  context.beginPath();
  values.forEach((value, n) => {
    if (value === null) return;
    if ((values[n - 1] ?? null) === null) context.moveTo(x(times[n]), y(value));
    context.lineTo(x(times[n]), y(value));
  });
  context.stroke();
  const present = values[times.indexOf(now)] ?? null;
  if (present === null) return;
  context.beginPath();
  context.arc(x(now), y(present), 4, 0, 2 * Math.PI);
  context.fill();
}
