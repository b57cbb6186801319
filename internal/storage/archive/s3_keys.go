package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/processcreds"
)

// s3Keys finds the keys in the environment, or else in Amazon's file of credentials. It asks no other machine.
type s3Keys struct {
	found atomic.Pointer[aws.CredentialsCache]
}

// find says why there are none, and a request then goes unsigned, which an open bucket takes.
func (k *s3Keys) find(ctx context.Context) (aws.CredentialsProvider, error) {
	if found := k.found.Load(); found != nil {
		return found, nil
	}
	keys, err := readKeys(ctx)
	if err != nil {
		return nil, err
	}
	found := aws.NewCredentialsCache(keys)
	k.found.Store(found)
	return found, nil
}

// forget has the next request read them again, since the file may have new ones.
func (k *s3Keys) forget() { k.found.Store(nil) }

func readKeys(ctx context.Context) (aws.CredentialsProvider, error) {
	env, _ := config.NewEnvConfig() // it reads the keys first, and only a setting that is not used here can fail
	if env.Credentials.HasKeys() {
		return credentials.StaticCredentialsProvider{Value: env.Credentials}, nil
	}
	file, name := cmp.Or(env.SharedCredentialsFile, config.DefaultSharedCredentialsFilename()), cmp.Or(env.SharedConfigProfile, "default")
	profile, err := config.LoadSharedConfigProfile(ctx, name, func(o *config.LoadSharedConfigOptions) {
		o.CredentialsFiles, o.ConfigFiles = []string{file}, []string{}
	})
	switch _, absent := errors.AsType[config.SharedConfigProfileNotExistError](err); {
	case err == nil && profile.Credentials.HasKeys():
		return credentials.StaticCredentialsProvider{Value: profile.Credentials}, nil
	case err == nil && profile.CredentialProcess != "":
		return processcreds.NewProvider(profile.CredentialProcess), nil
	case err == nil:
		err = errors.New("it lacks one of them")
	case absent:
		err = errors.New("it is not there, or the file cannot be read")
	}
	return nil, fmt.Errorf("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or put them in the profile %q of %s (%w)", name, file, err)
}
