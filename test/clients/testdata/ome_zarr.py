"""Writes an OME-Zarr with four quadrants to the URL in the first argument. The last quadrant has no chunk."""

import sys

import zarr

url, layout = sys.argv[1:]
multiscale = {
    "axes": [{"name": name, "type": "space", "unit": "micrometer"} for name in "zyx"],
    "datasets": [{"path": "0", "coordinateTransformations": [{"type": "scale", "scale": [1, 1, 1]}]}],
}
group = zarr.create_group(url, attributes={"ome": {"version": "0.5", "multiscales": [multiscale]}})
image = group.create_array(
    "0",
    shape=(1, 256, 256),
    chunks=(1, 64, 64),
    shards=(1, 128, 256) if layout == "sharded" else None,
    dtype="uint8",
    fill_value=20,
    dimension_names=list("zyx"),
)
image[0, :128, :128], image[0, :128, 128:], image[0, 128:, :128] = 60, 180, 240
