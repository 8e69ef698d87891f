import numpy as np

import gridlink

grid = gridlink.Grid.rectilinear(np.linspace(-180, 180, 97), np.linspace(90, -90, 49))

with gridlink.join("atmosphere", grid=grid) as link:
    for t in range(0, 3 * 3600, 3600):
        sst = link.get("sea", t)["sst"]
        print(f"t = {t}: sst is {sst.mean():.2f} K on {sst.shape} cells")
