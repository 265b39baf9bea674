// Usage: node bundle_neuroglancer.js NPM_PREFIX OUTPUT_DIRECTORY
// Bundles the Neuroglancer under NPM_PREFIX, without its icons, as modules.js, viewer.js and its two workers.
const [prefix, outdir] = process.argv.slice(2);
const library = `${prefix}/node_modules/neuroglancer/lib`;
const omitIcons = {
  name: "omit-icons",
  setup(build) {
    build.onResolve({ filter: /^ikonate\// }, ({ path }) => ({ path, namespace: "icon" }));
    build.onLoad({ filter: /./, namespace: "icon" }, () => ({ contents: "<svg/>", loader: "text" }));
  },
};
require(`${prefix}/node_modules/esbuild`).build({
  entryPoints: {
    "modules": `${library}/main_module.js`,
    "viewer": `${library}/ui/default_viewer_setup.js`,
    "chunk_worker.bundle": `${library}/chunk_worker.bundle.js`,
    "async_computation.bundle": `${library}/async_computation.bundle.js`,
  },
  bundle: true, splitting: true, format: "esm", outdir, plugins: [omitIcons], logLevel: "error",
  loader: { ".svg": "text", ".html": "text", ".png": "dataurl" },
}).catch(() => process.exit(1));
