package admin

import (
	"embed"
	"html/template"
	"io"
	"net/http"
)

var (
	//go:embed assets
	assets embed.FS
	//go:embed page.html
	pageSource   string
	pageTemplate = template.Must(template.New("page").Parse(pageSource))
)

func (s *Server) servePage(response http.ResponseWriter, request *http.Request) {
	header := response.Header()
	header.Set("Content-Type", "text/html; charset=utf-8")
	header.Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	header.Set("Cache-Control", "no-store")
	if err := writePage(response, s.monitor.poll(request.Context()), s.options.Traffic.getSamples()); err != nil {
		s.options.Logger.Debug("status page not sent", "error", err)
	}
}

func writePage(output io.Writer, status *Status, samples []trafficSample) error {
	return pageTemplate.Execute(output, struct {
		view
		Plots []plot
	}{status.buildView(), buildPlots(samples)})
}
