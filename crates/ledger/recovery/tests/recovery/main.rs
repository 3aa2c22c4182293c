mod notary;
mod store;
