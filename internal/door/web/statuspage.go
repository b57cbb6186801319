package web

import (
	"embed"
	"net/http"
)

// The status page holds no data. Its script asks the API, with the key that the visitor gives.
//
//go:embed page/index.html page/page.css page/page.js page/icon.svg
var page embed.FS

func serveStatusPage(mux *http.ServeMux) {
	mux.Handle("GET /page/", http.FileServerFS(page))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, page, "page/index.html") })
}
