package request

const PreviewKeyLifetime = previewKeyLifetime
