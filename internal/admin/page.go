package admin

import (
	"embed"
	"html/template"
	"io"
)

var (
	//go:embed assets
	assets embed.FS
	//go:embed page.html
	pageSource   string
	pageTemplate = template.Must(template.New("page").Parse(pageSource))
)

func writePage(output io.Writer, status *Status, samples []trafficSample) error {
	return pageTemplate.Execute(output, struct {
		view
		Plots []plot
	}{status.buildView(), buildPlots(samples)})
}
