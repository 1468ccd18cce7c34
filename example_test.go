package lirra_test

import (
	"context"
	"errors"
	"io"
	"log"
	"net/http"
	"os"

	"lirra.example/lirra"
)

func ExampleDialer() {
	dialer, err := lirra.NewDialer(context.Background(), lirra.Config{Invitation: os.Getenv("LIRRA_INVITATION")})
	if err != nil {
		log.Fatal(err)
	}
	defer dialer.Close()

	client := http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}
	response, err := client.Get("https://example.com/")
	if err == nil {
		defer response.Body.Close()
		_, err = io.Copy(os.Stdout, response.Body)
	}
	if flowError, found := errors.AsType[*lirra.FlowError](err); found && !flowError.Opened {
		log.Printf("safe to retry, because the origin received nothing: %v", flowError.Reason)
	} else if err != nil {
		log.Print(err)
	}
}
