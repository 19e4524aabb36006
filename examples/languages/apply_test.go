package main

import (
	"testing"

	"github.com/larkfeed/atmirror"
	"github.com/larkfeed/atmirror/apptest"
)

func TestLanguages(t *testing.T) {
	m := apptest.Start(t, atmirror.Config{Apps: []atmirror.AppConfig{app}, Routes: routes})
	alice := m.Account("alice")
	post := alice.Create("app.bsky.feed.post", `{"text": "hej", "langs": ["sv"]}`)
	alice.Put(post, `{"text": "hello", "langs": ["en"]}`)

	var posts []int64
	m.Get("/languages/en", &posts)
	if posts[0] != 1 {
		t.Errorf("%d posts are in English", posts[0])
	}
}
